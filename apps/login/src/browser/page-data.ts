import type { PageData } from "../protocol.js";

const element = document.querySelector("meta[name=page-data]") as HTMLMetaElement;

export const pageData = JSON.parse(element.content) as PageData;
