// Numbers as people type them. A field of the browser's own kind drops what its language doesn't know.

const NUMBER = /^[+-]?(\d+|\d{1,3}( \d{3})+|(?=[.,]))([.,]\d+)?$/;
/** The page itself prints thousands like this, and half of Europe writes decimals so. */
const AMBIGUOUS = /^[+-]?[1-9]\d{0,2},\d{3}$/;

/** Throws unless the text can mean only one number. @param {string} label @param {string} typed */
export function readNumber(label, typed) {
  const text = typed
    .trim()
    .replace(/^[−\p{Pd}]/u, "-")
    .replace(/\s/g, " ");
  if (!NUMBER.test(text)) throw new Error(`${label}: "${typed}" is not a number such as -0.5`);
  const number = Number(text.replaceAll(" ", "").replace(",", "."));
  if (AMBIGUOUS.test(text))
    throw new Error(`${label}: for "${typed}", write ${number} or ${text.replace(",", "")}`);
  if (Math.abs(number) > Number.MAX_SAFE_INTEGER) throw new Error(`${label}: "${typed}" is too large`);
  return number;
}

/** That of a region, feeder or device. @param {string} label @param {string} typed */
export function readId(label, typed) {
  if (!/^\d{1,10}$/.test(typed.trim())) throw new Error(`${label}: "${typed}" is not an id such as 7`);
  return Number(typed);
}
