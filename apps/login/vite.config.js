export default {
  root: "src/browser",
  logLevel: "warn",
  worker: { format: "es" },
  // The content security policy allows no inline resource.
  build: { outDir: "../../dist/browser", emptyOutDir: true, assetsInlineLimit: 0 },
};
