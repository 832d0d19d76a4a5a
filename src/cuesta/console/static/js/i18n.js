// Translation. The key of a message is its English text, which must be a literal argument of translate(),
// so that a test can compare the source with the catalogs in locales/.

export const LANGUAGE_NAMES = { en: "English", es: "Español" };
const DEFAULT_LOCALES = { en: "en-GB", es: "es-ES" };
const LANGUAGE_KEY = "cuesta.language";
const CATALOG_NAMES = ["console", "imports", "land", "welfare"];
const CATALOG_TIMEOUT_MS = 15_000;

const getLanguage = (tag) => tag.split("-")[0];

const PREFERRED_LOCALE = selectLocale();
// A farmer who must move a herd is better served in English than by a blank page.
const CATALOG = await fetchCatalog(getLanguage(PREFERRED_LOCALE)).catch(() => null);

/** The browser's first locale with the chosen language, or with a supported one. Its region selects number and date formats. */
export const LOCALE = CATALOG ? PREFERRED_LOCALE : "en-GB";
export const LANGUAGE = getLanguage(PREFERRED_LOCALE);

const NUMBER_FORMAT = new Intl.NumberFormat(LOCALE);
document.documentElement.lang = getLanguage(LOCALE);

function selectLocale() {
  let chosen = null;
  try {
    chosen = localStorage.getItem(LANGUAGE_KEY);
  } catch {
    // The browser blocks storage.
  }
  const languages = Object.hasOwn(LANGUAGE_NAMES, chosen) ? [chosen] : Object.keys(LANGUAGE_NAMES);
  return navigator.languages.find((tag) => languages.includes(getLanguage(tag))) ?? DEFAULT_LOCALES[languages[0]];
}

/** Modules translate their texts when they load, so the page reloads. */
export function chooseLanguage(language) {
  localStorage.setItem(LANGUAGE_KEY, language);
  location.reload();
}

async function fetchCatalog(language) {
  async function fetchPart(name) {
    const url = import.meta.resolve(`../locales/${language}/${name}.json`);
    return (await fetch(url, { signal: AbortSignal.timeout(CATALOG_TIMEOUT_MS) })).json();
  }
  const fetchPartWithRetry = (name) => fetchPart(name).catch(() => fetchPart(name));
  const names = language === "en" ? [] : CATALOG_NAMES;
  return Object.assign({}, ...(await Promise.all(names.map(fetchPartWithRetry))));
}

/** Replace each {name} with that parameter. In "singular|plural", `parameters.count` selects the form. */
export function translate(message, parameters = {}) {
  const forms = (CATALOG?.[message] ?? message).split("|");
  return forms.at(parameters.count === 1 ? 0 : -1).replace(/\{(\w+)\}/g, (_, name) => {
    const value = parameters[name];
    return typeof value === "number" ? NUMBER_FORMAT.format(value) : value;
  });
}
