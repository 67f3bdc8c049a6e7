import { defineInterruptionTests } from "./support/interruptions.js";

defineInterruptionTests(0);
