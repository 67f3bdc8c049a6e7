import javascript from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

// ESLint runs in the repository's root, so that it also sees the example page.
export default typescript.config(
  { ignores: ["sdk/src/generated"] },
  javascript.configs.recommended,
  { files: ["crates/**", "examples/**"], languageOptions: { globals: globals.browser } },
  { files: ["scripts/**"], languageOptions: { globals: globals.node } },
  { files: ["sdk/**"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true, tsconfigRootDir: import.meta.dirname } },
  },
);
