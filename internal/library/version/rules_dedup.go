package version

// FencedIDs refuses every request as too old whose ID another partition's fence has ended, instead of reporting a conflict.
const FencedIDs Rule = Fifth
