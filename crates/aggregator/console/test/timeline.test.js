import assert from "node:assert/strict";
import { test } from "node:test";
import { Timeline } from "../timeline.js";

test("the activation of some regions never passes for the fleet's", () => {
  const activation = (enrolled) => {
    const timeline = new Timeline(200, 200, 200);
    timeline.addWindows(
      [5, enrolled].map((enrolled, id) => ({ id, enrolled, window_start: 0, revision: 0 })),
    );
    timeline.addCommands([{ time: 0, region: 0, activation: 0.5 }]);
    return [null, 0].map((region) => timeline.series(region, 2)[0].activation);
  };
  assert.deepEqual(activation(5), [null, 0.5]);
  assert.deepEqual(activation(0), [0.5, 0.5]);
});
