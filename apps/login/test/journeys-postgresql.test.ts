import { describe } from "node:test";

import { defineJourneyTests } from "./support/journey-tests.js";

describe("journeys in PostgreSQL", () => defineJourneyTests("PostgreSQL"));
