// Where the reader was on each page of the tab's history: how far down, and how many pages into its list.

history.scrollRestoration = 'manual';

let shown = null;

const keyOfEntry = () => {
  if (history.state == null) history.replaceState(`payledger.place.${Date.now()}.${Math.random()}`, '');
  return history.state;
};

export let place = {};

/** Saves the place on the page that is shown. A page that has not loaded yet keeps the one that it had. */
export function leave() {
  if (shown) sessionStorage.setItem(shown, JSON.stringify({ ...place, scroll: scrollY }));
  shown = null;
}

/** Takes up the place of the present entry of the history, which is the top if it is new. */
export function enter() {
  place = { scroll: 0, pages: 1, ...JSON.parse(sessionStorage.getItem(keyOfEntry())) };
}

/** Call it once the page is drawn. */
export function arrive() {
  shown = keyOfEntry();
  scrollTo(0, place.scroll);
}

addEventListener('pagehide', leave);
addEventListener('pageshow', event => { if (event.persisted) arrive(); });
