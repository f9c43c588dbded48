// Numbers as people type them. A field of the browser's own kind drops what its language doesn't know.

const NUMBER = /^[+-]?(\d+|\d{1,3}( \d{3})+|(?=[.,]))([.,]\d+)?$/;
/** A comma marks thousands on this page, and decimals in half of Europe. There, a point marks thousands. */
const AMBIGUOUS = /^[+-]?[1-9]\d{0,2}[.,]\d{3}$/;

/**
 * Throws unless the text can mean only one number, and the cluster can keep that number as it is.
 * @param {string} label @param {string} typed @param {number} decimals how many the cluster keeps
 */
export function readNumber(label, typed, decimals) {
  const text = typed
    .trim()
    .replace(/^[−\p{Pd}]/u, "-")
    .replace(/\s/g, " ");
  if (!NUMBER.test(text)) throw new Error(`${label}: "${typed}" is not a number such as -0.5`);
  const number = Number(text.replaceAll(" ", "").replace(",", "."));
  if (AMBIGUOUS.test(text)) {
    const decimal = AMBIGUOUS.test(String(number)) ? `${number}0` : number;
    throw new Error(`${label}: for "${typed}", write ${decimal} or ${text.replace(/[.,]/, "")}`);
  }
  if (Math.abs(number) > Number.MAX_SAFE_INTEGER) throw new Error(`${label}: "${typed}" is too large`);
  const [, fraction = ""] = text.split(/[.,]/);
  if (/[1-9]/.test(fraction.slice(decimals)))
    throw new Error(`${label}: "${typed}" is finer than the step of ${(10 ** -decimals).toFixed(decimals)}`);
  return number;
}

/** That of a region, feeder or device. @param {string} label @param {string} typed */
export function readId(label, typed) {
  if (!/^\d{1,10}$/.test(typed.trim())) throw new Error(`${label}: "${typed}" is not an id such as 7`);
  return Number(typed);
}
