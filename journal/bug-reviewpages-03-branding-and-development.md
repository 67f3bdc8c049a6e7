# Branding, and the development command

A language model's review found these. No release had them. Each test failed before its fix.

| Bug | Fix | Test |
|---|---|---|
| While instances had different `languages`, one answered 404 for the catalog that another's page named, and the page stayed blank. | An unknown language gets the default's catalog, which is not cached. | `branding.test.ts`, "shows the default's texts if another instance lacks the page's language" |
| A catalog with CR as its line break, and a comment first, was ignored without a message. | CR ends a line. | `branding/tests.rs`, `a_comment_ends_at_each_kind_of_line_break` |
| `apps/login/scripts/dev` had no administration API and no metrics. | It starts both, and creates a branding directory. | `commands.test.ts`, "the development command" |
