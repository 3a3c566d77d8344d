// The incident page: how many requests are triggered, where they fail, and what a selection of them has in common.

import { callAPI, createErrorNotice, hasStatus, repeatRefresh, retryWhileUnavailable } from './api.js';
import { createFigures, createNotice, createPauseCheck } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { formatCount, formatEstimate } from './format.js';
import { createRateChart, HeatMap } from './incident-charts.js';
import { createComparison } from './incident-comparison.js';
import { IncidentView, readFields } from './incident-state.js';
import { showScopeForm } from './search-form.js';
import { createResultTable } from './search-page.js';
import { createServiceMap } from './service-map.js';

const REFRESH_INTERVAL_MS = 10_000;
const EXAMPLE_COUNT = 8;

/** @param {string} title @param {string} hint */
function createPanel(title, hint) {
  const [heading, actions, content] = [createElement('h2', {}, title), createElement('div.actions.footnote', {}, hint), createElement('div.panel-content')];
  return { heading, actions, content, element: createElement('section.card', { ariaLabel: title }, createElement('header', {}, heading, actions), content) };
}

/** @param {IncidentView} view @param {Overview} overview */
function createSummary(view, { total, sample, failing_services: [topService] }) {
  const notes = [
    'It counts stored traces by the time of their trigger, not all traffic.',
    sample.sampled && `The counts are estimated from ${formatCount(sample.traces_read)} traces.`,
    sample.weighted && 'A trace of a rate-limited rule counts with its weight.',
  ];
  return [
    Boolean(sample.deferred_traces) && createNotice('warning', `${formatCount(sample.deferred_traces ?? 0)} traces are waiting on their hosts`,
      'Their collection is deferred, so the latest steps are too low.'),
    createElement('section.card.summary', {},
      createFigures([
        ['Traces', createElement('a', { href: view.getSearchURL({}) }, formatEstimate(total))],
        ['Failed', createElement('a', { href: view.getSearchURL({}, '{ status = error }') }, formatCount(total.failed_count))],
        ['Most failures start in', topService ? createElement('a', { href: view.getSearchURL({ failing: topService.name ?? '' }) }, topService.name) : '–'],
      ]),
      createElement('span.footnote', {}, notes.filter(Boolean).join(' '))),
  ];
}

class IncidentPage {
  #summary = createElement('div.stack', {}, createElement('p.empty', {}, 'Counting…'));
  #triggers = createPanel('Traces by trigger name', 'A name selects its traces');
  #failures = createPanel('Failed traces by failing service', 'Where the error starts');
  #durations = createPanel('Trace duration', 'Drag to select a region. Red has errors.');
  #comparison = createPanel('Comparison', '');
  #map = createPanel('Service map', 'Red calls have errors');
  #examples = createPanel('Newest selected traces', '');
  #heatMap = new HeatMap((url) => this.#select(url));
  #panels = createElement('div.stack.incident', { hidden: true },
    createElement('div.columns', {}, this.#triggers.element, this.#failures.element),
    createElement('div.columns', {}, this.#durations.element, this.#comparison.element),
    this.#map.element, this.#examples.element);
  #isPaused;
  /** @type {{view: IncidentView, overview: Overview} | null} */
  #shown = null;
  /** Identifies the latest selection, so that the answer for an earlier one is dropped. */
  #selectionNumber = 0;

  /** @param {HTMLElement} container */
  constructor(container) {
    container.append(this.#summary, this.#panels);
    this.#durations.content.append(this.#heatMap.element);
    this.#isPaused = createPauseCheck(container, () => (this.#heatMap.isDragging ? this.#heatMap.element : this.#panels.querySelector('a:hover, a:focus-visible')),
      'Updates are paused while the pointer or the focus is on a link');
    this.#panels.addEventListener('click', (event) => {
      const link = event.target instanceof Element && event.target.closest('a.select');
      if (!(link instanceof HTMLAnchorElement) || event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      this.#select(link.href);
    });
    addEventListener('popstate', () => this.#applySelection());
  }

  /** @param {string} url */
  #select(url) {
    history.pushState(null, '', url);
    this.#applySelection();
  }

  /** Keeps the overview and its range, which do not depend on the selection. */
  #applySelection() {
    if (!this.#shown) return;
    const { view, overview } = this.#shown;
    view.selection = new IncidentView(readFields()).selection;
    this.#showOverview(view, overview);
    updateChildren(this.#comparison.content, createElement('p.empty', {}, 'Comparing…'));
    updateChildren(this.#examples.content, createElement('p.empty', {}, 'Searching…'));
    this.#loadSelection(view, overview, () => false);
  }

  /** @param {IncidentView} view @param {Overview} overview */
  #showOverview(view, overview) {
    this.#shown = { view, overview };
    this.#panels.hidden = overview.total.count === 0;
    updateChildren(this.#summary, createSummary(view, overview),
      this.#panels.hidden && createElement('p.card.empty', {}, 'No stored trace matches in this range. Retrace stores only the requests that were triggered.'));
    if (this.#panels.hidden) return;
    /** @param {TraceCounts[]} series @param {'trigger' | 'failing'} field @param {string} emptyText */
    const createChart = (series, field, emptyText) => (series.length > 0 ? createRateChart(view, series, field) : createElement('p.empty', {}, emptyText));
    updateChildren(this.#triggers.content, createChart(overview.triggers, 'trigger', 'These traces have no trigger name.'));
    updateChildren(this.#failures.content, createChart(overview.failing_services, 'failing', 'None of these traces has an error.'));
    this.#heatMap.setDurations(view, overview.durations);
    updateChildren(this.#map.content, createServiceMap(view, overview));
    updateChildren(this.#comparison.heading, view.describeSelection());
    updateChildren(this.#comparison.actions,
      view.selection.start && view.selection.end && createElement('a', { href: view.getZoomURL() }, 'Zoom in'),
      Object.keys(view.selection).length > 0 && createElement('a.select', { href: view.getPageURL({}) }, 'Clear selection'));
    updateChildren(this.#examples.actions, createElement('a', { href: view.getSearchURL(view.selection, ...view.listImpliedQueries()) }, 'List all →'));
  }

  /** Each panel shows its own failure, because the others are still right. @param {IncidentView} view @param {Overview} overview @param {() => boolean} isPaused */
  async #loadSelection(view, overview, isPaused) {
    const number = ++this.#selectionNumber;
    /** @param {HTMLElement} container @param {string} errorTitle @param {() => Promise<Child>} loadContent */
    const loadPanel = async (container, errorTitle, loadContent) => {
      const content = await loadContent().catch((error) => createErrorNotice(errorTitle, error));
      if (number === this.#selectionNumber && !isPaused()) updateChildren(container, content);
    };
    const spans = view.selectSpans(overview);
    const comparisonPath = view.getComparisonPath(spans.query);
    const searchPath = `traces?${view.buildSearch(view.selection, ...view.listImpliedQueries())}&limit=${EXAMPLE_COUNT}&failing_span=true`;
    await Promise.all([
      loadPanel(this.#comparison.content, 'The comparison failed', async () => createComparison(view, await callAPI(comparisonPath), spans)),
      loadPanel(this.#examples.content, 'The search failed', async () => {
        /** @type {ResultPage} */
        const { traces, timed_out: isTimedOut } = await callAPI(searchPath);
        if (traces.length > 0) return createResultTable(traces.map((trace) => ({ ...trace, matched_spans: [] })));
        return createElement('p.empty', {}, isTimedOut ? 'The search stopped at its time limit.' : 'No trace is selected.');
      }),
    ]);
  }

  async refreshPage() {
    const view = new IncidentView(readFields());
    /** @type {Overview} */
    const overview = await callAPI(view.getOverviewPath());
    const isPaused = this.#shown ? this.#isPaused : () => false;
    if (isPaused()) return;
    view.selection = new IncidentView(readFields()).selection; // It may have changed during the request.
    if (!this.#shown) updateChildren(this.#comparison.content, createElement('p.empty', {}, 'Comparing…'));
    this.#showOverview(view, overview);
    if (overview.total.count > 0) await this.#loadSelection(view, overview, isPaused);
  }

  /** @param {unknown} error */
  showError(error) {
    updateChildren(this.#summary, createErrorNotice(error instanceof RangeError || hasStatus(error, 400) ? 'The filter or the range is not valid' : 'The traces could not be counted', error));
  }
}

/** @param {HTMLElement} container */
export async function showIncidentPage(container) {
  document.title = 'Incident · Retrace';
  showScopeForm(container, readFields());
  const page = new IncidentPage(container);
  await retryWhileUnavailable(async () => {
    await page.refreshPage();
    repeatRefresh(() => REFRESH_INTERVAL_MS, () => page.refreshPage());
  }, (error) => page.showError(error));
}
