// RFC 6962 proofs. Both kinds are checked by recursion over the tree's
// definition: a tree splits at the largest power of two below its size, and the
// last hash of a path belongs to the topmost split.
import { computeHash } from "./bytes.js";

const leafPrefix = Uint8Array.of(0);
const interiorPrefix = Uint8Array.of(1);

function hashChildren(left: Buffer, right: Buffer): Buffer {
  return computeHash(interiorPrefix, left, right);
}

function getLeftSize(treeSize: number): number {
  let leftSize = 1;
  while (leftSize * 2 < treeSize) leftSize *= 2;
  return leftSize;
}

/** Reports whether path leads from leaf, at leafIndex in a tree of treeSize leaves, to root. */
export function isIncluded(leaf: Buffer, leafIndex: number, treeSize: number, path: readonly Buffer[], root: Buffer): boolean {
  const remaining = [...path];
  const computeRoot = (index: number, size: number): Buffer | undefined => {
    if (size === 1) return remaining.length === 0 ? computeHash(leafPrefix, leaf) : undefined;
    const sibling = remaining.pop();
    const leftSize = getLeftSize(size);
    const child = sibling && (index < leftSize ? computeRoot(index, leftSize) : computeRoot(index - leftSize, size - leftSize));
    return child && (index < leftSize ? hashChildren(child, sibling) : hashChildren(sibling, child));
  };
  return leafIndex < treeSize && computeRoot(leafIndex, treeSize)?.equals(root) === true;
}

export interface Tree {
  size: number;
  root: Buffer;
}

/** Reports whether path shows that oldTree, which is not empty, is a prefix of newTree. */
export function isConsistent(oldTree: Tree, newTree: Tree, path: readonly Buffer[]): boolean {
  const remaining = [...path];
  const computeRoots = (oldSize: number, newSize: number, isLeftmost: boolean): [old: Buffer, new: Buffer] | undefined => {
    if (oldSize === newSize) {
      // The path omits a leftmost subtree, which is the whole old tree.
      const root = isLeftmost ? oldTree.root : remaining.pop();
      return root && remaining.length === 0 ? [root, root] : undefined;
    }
    const sibling = remaining.pop();
    const leftSize = getLeftSize(newSize);
    if (oldSize <= leftSize) {
      const roots = sibling && computeRoots(oldSize, leftSize, isLeftmost);
      return roots && [roots[0], hashChildren(roots[1], sibling)];
    }
    const roots = sibling && computeRoots(oldSize - leftSize, newSize - leftSize, false);
    return roots && [hashChildren(sibling, roots[0]), hashChildren(sibling, roots[1])];
  };
  const roots = oldTree.size > 0 && oldTree.size <= newTree.size ? computeRoots(oldTree.size, newTree.size, true) : undefined;
  return roots !== undefined && roots[0].equals(oldTree.root) && roots[1].equals(newTree.root);
}
