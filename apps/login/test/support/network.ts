import { once } from "node:events";
import { createServer, type IncomingMessage, request, type ServerResponse } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { type Duplex, pipeline } from "node:stream";
import { buffer } from "node:stream/consumers";

export interface Routes {
  /** The service's instances take turns. The first one's port is that of its origin. */
  instancePorts: number[];
  /** The only other ports that a browser can reach. */
  otherPorts: number[];
}

/** One browser's HTTP proxy. It balances the load, records requests, and can cut the network. */
export class Network {
  /** The POST requests that were forwarded. */
  readonly posts: { path: string; body: string }[] = [];
  isCut = false;
  #cut?: { isLast: (path: string) => boolean; resolve: () => void; isExecuted: boolean };
  #requestCount = 0;
  readonly #tunnels = new Set<Duplex>();
  readonly #server = createServer((incoming, outgoing) => {
    this.#forward(incoming, outgoing).catch(() => outgoing.destroy());
  }).on("connect", (incoming, socket) => this.#openTunnel(incoming, socket));

  constructor(private readonly routes: Routes) {}

  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  /** The POST request that `isLast` selects gets no response, and nothing passes after it. */
  cutAfter(isLast: (path: string) => boolean, isExecuted = true): Promise<void> {
    return new Promise((resolve) => (this.#cut = { isLast, resolve, isExecuted }));
  }

  restore(): void {
    this.isCut = false;
    this.#cut = undefined;
  }

  close(): void {
    for (const socket of this.#tunnels) socket.destroy();
    this.#server.close().closeAllConnections();
  }

  async #forward(incoming: IncomingMessage, outgoing: ServerResponse): Promise<void> {
    const url = new URL(incoming.url ?? "");
    const body = await buffer(incoming);
    const { instancePorts, otherPorts } = this.routes;
    const isService = Number(url.port) === instancePorts[0];
    if (this.isCut || !(isService || otherPorts.includes(Number(url.port)))) {
      throw new Error("no route");
    }
    const { method, headers } = incoming;
    const cut = method === "POST" && this.#cut?.isLast(url.pathname) ? this.#cut : undefined;
    if (method === "POST") this.posts.push({ path: url.pathname, body: body.toString("latin1") });
    if (cut) {
      this.isCut = true;
      for (const socket of this.#tunnels) socket.destroy();
      if (!cut.isExecuted) {
        cut.resolve();
        throw new Error("the request is lost");
      }
    }
    const port = isService ? instancePorts[this.#requestCount++ % instancePorts.length] : url.port;
    const options = { host: "127.0.0.1", port, path: url.pathname + url.search, method, headers };
    const upstream = request({ ...options, agent: false }).end(body);
    const [response] = (await once(upstream, "response")) as [IncomingMessage];
    upstream.on("error", () => outgoing.destroy());
    if (cut) {
      await buffer(response).finally(cut.resolve);
      throw new Error("the response is lost");
    }
    outgoing.writeHead(response.statusCode ?? 502, response.headers);
    pipeline(response, outgoing, () => undefined);
  }

  #openTunnel(incoming: IncomingMessage, socket: Duplex): void {
    const [host, port] = incoming.url?.split(":") ?? [];
    if (this.isCut || host !== "127.0.0.1" || !this.routes.otherPorts.includes(Number(port))) {
      return void socket.destroy();
    }
    this.#tunnels.add(socket);
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(socket, connect(Number(port), host), socket, () => this.#tunnels.delete(socket));
  }
}
