// Values for the module in ./module.
import { join } from "node:path";
import { packageDirectory } from "./cluster.js";

export const moduleDirectory = join(packageDirectory, "test/module");

export interface Counter {
  total: number;
}

export const extremeValues = {
  id: "r01/é😀",
  signed: -(2n ** 63n),
  unsigned: 2n ** 64n - 1n,
  small: -128,
  double: 1e300,
  single: 0.1,
  flag: true,
  bytes: "AP8Q",
  inner: { text: "a\n\"b\"" },
  numbers: [0, -1, Number.MAX_SAFE_INTEGER, 2n ** 53n, 2n ** 53n + 1n],
  elements: [{ text: "" }, { text: "x".repeat(200) }],
};
