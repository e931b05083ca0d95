package version

// FencedIDs refuses every request as too old whose ID another partition's fence has ended, instead of reporting a conflict.
const FencedIDs Rule = Fifth

// FrequentCollection deletes the expired dedup records at least every 5 s, whatever the retention.
const FrequentCollection Rule = Fifth
