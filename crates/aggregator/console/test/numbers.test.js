import assert from "node:assert/strict";
import { test } from "node:test";
import { readId, readNumber } from "../numbers.js";

test("a number is read as it was meant, or refused", () => {
  const meant = {
    "0,01": 0.01,
    "−0.5": -0.5,
    "–2,5": -2.5,
    "+0,125": 0.125,
    ".5": 0.5,
    " 1\u00a0500,5 ": 1500.5,
    "1.1250": 1.125,
  };
  for (const [typed, number] of Object.entries(meant)) assert.equal(readNumber("MW", typed, 6), number);
  for (const typed of [
    "",
    "-",
    "1,500",
    "1.125",
    "0.0000001",
    "1.500,5",
    "1 5",
    "5-",
    "1e3",
    "0x10",
    "5 kW",
    "9".repeat(400),
  ])
    assert.throws(() => readNumber("MW", typed, 6), /^Error: MW: /, typed);
  for (const typed of ["1e3", "5.0", "1,5", "-1", ""])
    assert.throws(() => readId("Region", typed), /not an id/);
});
