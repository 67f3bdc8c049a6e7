// Stock relying parties log in with only their required settings.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it, type TestContext } from "node:test";

import { createTemporaryDirectory } from "../../../sdk/test/support/processes.js";
import { Deployment, PASSWORD, waitUntil } from "./support/deployment.js";
import { submitForm, waitForHeading } from "./support/device.js";

const SECRET = "0123456789abcdef";
const APACHE_MODULES = process.env.APACHE_MODULES;
const AUTHLIB_SCRIPT = `
import sys
from authlib.integrations.flask_client import OAuth
from flask import Flask, url_for
issuer, port, secret = sys.argv[1:]
application = Flask(__name__)
application.secret_key = secret
client = OAuth(application).register("login", client_id=port, client_secret=secret,
    server_metadata_url=issuer + "/.well-known/openid-configuration", client_kwargs={"scope": "openid email"})
@application.get("/")
def start(): return client.authorize_redirect(url_for("finish", _external=True))
@application.get("/callback")
def finish(): return "<h1>" + client.authorize_access_token()["userinfo"]["sub"]
application.run("127.0.0.1", int(port))`;

describe("with its default settings", { concurrency: true }, () => {
  const deployment = new Deployment();
  before(async () => {
    await deployment.start({ database: "SQLite" });
    const ports = [deployment.sparePort, deployment.sparePort + 1];
    deployment.routes.otherPorts.push(...ports);
    const clients = ports.map((port) => ({
      client_id: String(port),
      client_secret: SECRET,
      redirect_uris: [`http://127.0.0.1:${port}/callback`],
    }));
    await deployment.restartInstances({ clients });
  });
  after(() => deployment.stop());

  /** Runs an application on `port`, whose page has the user's subject as its heading. */
  async function assertLogsIn(context: TestContext, port: number, command: string, args: string[]) {
    const child = spawn(command, args, { stdio: "ignore", detached: true });
    const exit = once(child, "exit");
    context.after(() => (child.kill(), exit));
    const url = `http://127.0.0.1:${port}/`;
    await waitUntil(`${command} listens`, () =>
      fetch(url, { redirect: "manual" }).catch(() => false),
    );
    await using device = await deployment.createDevice();
    const { email, subject } = await deployment.createUser();
    const page = await device.open(url);
    await submitForm(page, "Log in", { "E-mail address": email, Password: PASSWORD });
    await waitForHeading(page, subject);
  }

  it("Authlib logs in", (context) => {
    const port = deployment.sparePort;
    return assertLogsIn(context, port, "python", [
      "-c",
      AUTHLIB_SCRIPT,
      deployment.origin,
      String(port),
      SECRET,
    ]);
  });

  it(
    "Apache's mod_auth_openidc logs in",
    { skip: !APACHE_MODULES && "needs Debian" },
    (context) => {
      const [port, directory] = [deployment.sparePort + 1, createTemporaryDirectory()];
      // Apache's workers do not run as root.
      chmodSync(directory, 0o755);
      mkdirSync(join(directory, "pages"));
      writeFileSync(
        join(directory, "pages/index.html"),
        '<h1><!--#echo var="OIDC_CLAIM_sub" --></h1>',
      );
      const modules = [
        "mpm_event",
        "authn_core",
        "authz_core",
        "authz_user",
        "dir",
        "include",
        "auth_openidc",
      ];
      const path = join(directory, "httpd.conf");
      writeFileSync(
        path,
        `${modules.map((name) => `LoadModule ${name}_module ${APACHE_MODULES}/mod_${name}.so`).join("\n")}
      ServerName 127.0.0.1
      Listen 127.0.0.1:${port}
      User nobody
      Group nogroup
      PidFile httpd.pid
      DefaultRuntimeDir .
      ErrorLog error.log
      DocumentRoot pages
      OIDCProviderMetadataURL ${deployment.origin}/.well-known/openid-configuration
      OIDCClientID ${port}
      OIDCClientSecret ${SECRET}
      OIDCRedirectURI http://127.0.0.1:${port}/callback
      OIDCCryptoPassphrase ${SECRET}
      <Location />
        AuthType openid-connect
        Require valid-user
        Options +Includes
        SetOutputFilter INCLUDES
        ForceType text/html
      </Location>\n`,
      );
      return assertLogsIn(context, port, "apache2", ["-d", directory, "-f", path, "-DFOREGROUND"]);
    },
  );
});
