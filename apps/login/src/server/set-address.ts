import { Accounts, createAddressChanges, normalizeAddress } from "./accounts.js";
import { type Config, readSecrets } from "./config.js";
import { openDatabase } from "./database.js";

/** Changes an account's address without a link, for a user who has lost the mailbox. */
export async function setAddress(config: Config, oldText: string, newText: string): Promise<void> {
  const [oldAddress, newAddress] = [oldText, newText].map(normalizeAddress);
  if (!oldAddress || !newAddress) throw new Error("OLD and NEW must be e-mail addresses");
  const database = await openDatabase(config.database);
  try {
    const accounts = new Accounts(database, readSecrets(config.secretsFile).lookupKey);
    const { account } = await accounts.lookUp(oldAddress);
    if (!account) throw new Error(`no account has the address ${oldAddress}`);
    if ((await accounts.lookUp(newAddress)).account) {
      throw new Error(`an account already has the address ${newAddress}`);
    }
    await accounts.update(account.id, {
      ...createAddressChanges(newAddress),
      is_email_verified: 0,
    });
  } finally {
    await database.destroy();
  }
}
