// A node rounds a decimal to a float32 once. Rounding it through a double differs if that double is halfway between two float32 values.

/** Every midpoint of two float32 values is a multiple of 2^-150. */
const midpointScale = 150;

/** A number whose double does not determine its float32. */
export class AmbiguousFloat {
  readonly float64: number;
  readonly float32: number;

  constructor(float64: number, float32: number) {
    this.float64 = float64;
    this.float32 = float32;
  }
}

/** Returns the float32 that is nearest to the JSON number text. */
export function parseFloat32(text: string): number {
  const float64 = Number(text);
  const even = Math.fround(float64);
  const other = 2 * float64 - (Number.isFinite(even) ? even : Math.sign(even) * 2 ** 128);
  if (even === float64 || !Number.isFinite(other) || Math.fround(other) !== other) return even;
  const [, whole, fraction = "", exponent = "0"] = /^(-?\d+)(?:\.(\d+))?(?:e(.+))?$/i.exec(text)!;
  const decimalScale = Number(exponent) - fraction.length;
  const exact = (BigInt(whole + fraction) * 10n ** BigInt(Math.max(decimalScale, 0))) << BigInt(midpointScale);
  const midpoint = BigInt(float64 * 2 ** midpointScale) * 10n ** BigInt(Math.max(-decimalScale, 0));
  if (exact === midpoint) return even;
  return exact > midpoint ? Math.max(even, other) : Math.min(even, other);
}
