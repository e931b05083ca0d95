package version

// DefiningUpdates applies a declared update without a run of the module, if the module's own callback begins with that
// update. CallbacksAlwaysRun still holds for every other module.
const DefiningUpdates Rule = Sixth
