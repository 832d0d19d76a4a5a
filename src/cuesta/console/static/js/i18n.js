// Translation. The key of a message is its English text, which must be a literal argument of translate(),
// so that a test can compare the source with the catalogs in locales/.

const LANGUAGES = ["en", "es"];
const CATALOG_NAMES = ["console", "imports"];

const getLanguage = (tag) => tag.split("-")[0];

/** The browser's first locale with a supported language. Its region selects number and date formats. */
export const LOCALE = navigator.languages.find((tag) => LANGUAGES.includes(getLanguage(tag))) ?? "en-GB";
export const LANGUAGE = getLanguage(LOCALE);

const NUMBER_FORMAT = new Intl.NumberFormat(LOCALE);
const CATALOG = LANGUAGE === "en" ? {} : await fetchCatalog();
document.documentElement.lang = LANGUAGE;

async function fetchCatalog() {
  const fetchPart = async (name) =>
    (await fetch(import.meta.resolve(`../locales/${LANGUAGE}/${name}.json`))).json();
  return Object.assign(...(await Promise.all(CATALOG_NAMES.map(fetchPart))));
}

/** Replace each {name} with that parameter. In "singular|plural", `parameters.count` selects the form. */
export function translate(message, parameters = {}) {
  const forms = (CATALOG[message] ?? message).split("|");
  return forms.at(parameters.count === 1 ? 0 : -1).replace(/\{(\w+)\}/g, (_, name) => {
    const value = parameters[name];
    return typeof value === "number" ? NUMBER_FORMAT.format(value) : value;
  });
}
