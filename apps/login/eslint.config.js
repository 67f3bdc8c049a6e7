import javascript from "@eslint/js";
import typescript from "typescript-eslint";

export default typescript.config(javascript.configs.recommended, {
  files: ["**/*.ts", "**/*.tsx"],
  extends: [typescript.configs.recommendedTypeChecked],
  languageOptions: { parserOptions: { projectService: true } },
  rules: {
    "no-restricted-syntax": [
      "error",
      {
        selector:
          "JSXText[value=/[a-z]/i], JSXAttribute[name.name=/^(title|button|label|hint|alt|aria-label)$/] > Literal",
        message: "Add the text to crates/splitpass-login/locales/*/page.ftl, and use formatText.",
      },
    ],
    "@typescript-eslint/no-floating-promises": [
      "error",
      {
        allowForKnownSafeCalls: [
          { from: "package", package: "node:test", name: ["describe", "it"] },
        ],
      },
    ],
  },
});
