import { once } from "node:events";
import { connect, createServer, type Socket } from "node:net";

export interface Connection {
  client: Socket;
  /** While it is set, no data and no close passes in either direction. */
  isSilent: boolean;
}

/** A TCP proxy on loopback. */
export class TcpProxy {
  readonly connections = new Set<Connection>();
  /** While it is set, new connections are closed at once. */
  isRefusing = false;
  refusalCount = 0;
  /** Sees each chunk from a client after it has been forwarded. */
  onRequest?: (connection: Connection, chunk: Buffer) => void;
  readonly #sockets = new Set<Socket>();
  readonly #server = createServer((client) => this.#forward(client));

  constructor(public targetPort: number) {}

  async listen(port: number): Promise<this> {
    await once(this.#server.listen(port, "127.0.0.1"), "listening");
    return this;
  }

  resetConnections(): void {
    for (const socket of this.#sockets) socket.destroy();
    this.#sockets.clear();
    this.connections.clear();
  }

  async [Symbol.asyncDispose](): Promise<void> {
    this.resetConnections();
    await once(this.#server.close(), "close");
  }

  #forward(client: Socket): void {
    if (this.isRefusing) {
      this.refusalCount++;
      return void client.destroy();
    }
    const server = connect(this.targetPort, "127.0.0.1");
    const connection = { client, isSilent: false };
    this.connections.add(connection);
    for (const [source, target] of [
      [client, server],
      [server, client],
    ] as const) {
      this.#sockets.add(source.setNoDelay().on("error", () => undefined));
      source.on("data", (chunk: Buffer) => {
        if (connection.isSilent) return;
        target.write(chunk);
        if (source === client) this.onRequest?.(connection, chunk);
      });
      source.on("close", () => connection.isSilent || target.end());
    }
  }
}
