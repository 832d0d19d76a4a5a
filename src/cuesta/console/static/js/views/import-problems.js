// Text for the problem codes of file imports. Each entry is (parameters, problem) => text.

export const IMPORT_PROBLEMS = {};
