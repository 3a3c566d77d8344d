// The charts of the incident page. They share the steps of the overview, and each bar and cell links to its traces.

import { createElement } from './dom.js';
import { formatCount, formatDuration, formatEstimate, formatTime, formatTimeOfDay } from './format.js';

/** Further series are summed, because more colors cannot be told apart. */
const MAX_SERIES_COUNT = 6;
const MAX_DURATION_LABEL_COUNT = 10;

/** @typedef {import('./incident-state.js').IncidentView} IncidentView */

/** @param {IncidentView} view @param {number} stepCount */
function createTimeAxis(view, stepCount) {
  const formatLabel = view.to - view.from >= 86_400_000 ? formatTime : formatTimeOfDay;
  return createElement('div.time-axis', {}, [0, 0.5, 1].map((fraction) => createElement('span', {}, formatLabel(view.from + fraction * stepCount * view.step))));
}

/** Returns the next of 1, 2, 4, 6, 8 and 10 times a power of ten. @param {number} value */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value || 1));
  return unit * ([1, 2, 4, 6, 8].find((factor) => factor * unit >= value) ?? 10);
}

/** @param {number} rate */
function formatRate(rate) {
  return `${rate.toLocaleString(undefined, { maximumSignificantDigits: 3 })}/s`;
}

/**
 * Returns stacked bars of traces per second, with a legend whose names select a series.
 * @param {IncidentView} view @param {TraceCounts[]} allSeries @param {'trigger' | 'failing'} field
 */
export function createRateChart(view, allSeries, field) {
  const stepCount = allSeries[0].steps.length;
  const shown = allSeries.slice(0, MAX_SERIES_COUNT);
  const others = allSeries.slice(MAX_SERIES_COUNT);
  /** @param {TraceCounts[]} list @param {number} index */
  const sumStep = (list, index) => list.reduce((sum, { steps }) => sum + steps[index], 0);
  /** The last step of a range may be shorter. @param {number} count @param {number} index */
  const getRate = (count, index) => (1000 * count) / Math.min(view.step, Math.max(view.to - view.from - index * view.step, view.step / 2));
  const maxRate = roundUp(Math.max(...allSeries[0].steps.map((_, index) => getRate(sumStep(allSeries, index), index))));
  /** @param {number} index @param {string} name @param {number} count @param {string} color @param {string} href */
  const createBar = (index, name, count, color, href) => count > 0 && createElement('a.rate-bar', {
    href, tabIndex: -1, // The legend has links for the keyboard.
    title: `${name}: ${formatCount(count)} traces, ${formatRate(getRate(count, index))}, at ${formatTimeOfDay(view.from + index * view.step)}`,
    style: { height: `${(100 * getRate(count, index)) / maxRate}%`, '--series': color },
  });
  const columns = allSeries[0].steps.map((_, index) => createElement('div', {},
    shown.map(({ name = '', steps }, rank) => createBar(index, name, steps[index], `var(--${field}-${rank})`, view.getSearchURL({ [field]: name, ...view.getStepRange(index) }))),
    createBar(index, `${formatCount(others.length)} others`, sumStep(others, index), 'var(--muted)',
      view.getSearchURL(view.getStepRange(index), ...field === 'failing' ? ['{ status = error }'] : []))));
  const legend = shown.map((series, rank) => {
    const selection = { [field]: series.name ?? '' };
    return createElement('li', { style: { '--series': `var(--${field}-${rank})` } },
      createElement('a.select', { href: view.getPageURL(selection), title: 'Compare these traces', ariaCurrent: view.selection[field] === series.name ? 'true' : null }, series.name),
      createElement('a.muted', { href: view.getSearchURL(selection), title: 'List these traces' }, formatEstimate(series)));
  });
  return [
    createElement('div.plot', { ariaHidden: true },
      createElement('div.duration-axis', {}, [1, 0.5, 0].map((fraction) => createElement('span', {}, formatRate(fraction * maxRate)))),
      createElement('div.points.bars', {}, columns),
      createTimeAxis(view, stepCount)),
    createElement('ul.legend', {}, legend, others.length > 0 && createElement('li', { style: { '--series': 'var(--muted)' } }, `${formatCount(others.length)} others`)),
  ];
}

/** The count of traces by time and duration. A drag or a click selects a region. */
export class HeatMap {
  element = createElement('div.plot.heat-map');
  /** @type {IncidentView | null} */
  #view = null;
  /** @type {DurationCounts[]} */
  #rows = [];
  /** The column and the row at which a drag began. @type {number[] | null} */
  #anchor = null;

  /** @param {(url: string) => void} onSelect */
  constructor(onSelect) {
    this.element.addEventListener('pointerdown', (event) => {
      if (event.button !== 0 || !(event.target instanceof Element) || !event.target.closest('.cells')) return;
      this.#anchor = this.#findCell(event);
      this.element.setPointerCapture(event.pointerId);
      this.#showRegion(this.#getDraggedRegion(event));
    });
    this.element.addEventListener('pointermove', (event) => this.#anchor && this.#showRegion(this.#getDraggedRegion(event)));
    this.element.addEventListener('pointerup', (event) => {
      if (!this.#anchor || !this.#view) return;
      const [firstColumn, lastColumn, firstRow, lastRow] = this.#getDraggedRegion(event);
      this.#anchor = null;
      onSelect(this.#view.getPageURL({
        min_ms: String(this.#rows[lastRow].min_ms), max_ms: String(this.#rows[firstRow].max_ms), ...this.#view.getStepRange(firstColumn, lastColumn),
      }));
    });
    this.element.addEventListener('pointercancel', () => {
      this.#anchor = null;
      this.#showRegion(this.#getSelectedRegion());
    });
  }

  get isDragging() {
    return this.#anchor !== null;
  }

  /** @param {PointerEvent} event */
  #findCell({ clientX, clientY }) {
    const { left, top, width, height } = /** @type {Element} */ (this.element.querySelector('.cells')).getBoundingClientRect();
    return [[(clientX - left) / width, this.#rows[0].steps.length], [(clientY - top) / height, this.#rows.length]]
      .map(([fraction, count]) => Math.max(0, Math.min(Math.floor(fraction * count), count - 1)));
  }

  /** Returns the first and the last column, and the first and the last row. @param {PointerEvent} event */
  #getDraggedRegion(event) {
    const cell = this.#findCell(event);
    return (this.#anchor ?? cell).flatMap((start, axis) => [Math.min(start, cell[axis]), Math.max(start, cell[axis])]);
  }

  /** Returns null if the selection has no visible region. */
  #getSelectedRegion() {
    if (!this.#view || this.#view.selection.min_ms === undefined) return null;
    const { from, step, selection: { min_ms: minMS, max_ms: maxMS = Infinity, start, end } } = this.#view;
    const region = [
      Math.max(0, start ? Math.floor((Date.parse(start) - from) / step) : 0),
      Math.min(this.#rows[0].steps.length, end ? Math.ceil((Date.parse(end) - from) / step) : Infinity) - 1,
      this.#rows.findIndex((row) => row.min_ms < Number(maxMS)),
      this.#rows.findLastIndex((row) => row.max_ms > Number(minMS)),
    ];
    return region[0] <= region[1] && region[2] >= 0 && region[2] <= region[3] ? region : null;
  }

  /** @param {number[] | null} region */
  #showRegion(region) {
    const outline = /** @type {HTMLElement} */ (this.element.querySelector('.region'));
    outline.hidden = !region;
    if (region) outline.style.gridArea = `${region[2] + 1} / ${region[0] + 1} / ${region[3] + 2} / ${region[1] + 2}`;
  }

  /** The color is logarithmic, so a few outliers show beside a storm. @param {IncidentView} view @param {DurationCounts[]} durations At least one. */
  setDurations(view, durations) {
    this.#view = view;
    this.#rows = durations.toReversed();
    const stepCount = durations[0].steps.length;
    const maxCount = Math.max(...durations.map(({ steps }) => Math.max(...steps)));
    const cells = this.#rows.map((row, rowIndex) => row.steps.map((count, index) => count > 0 && createElement('div.cell', {
      title: `${formatCount(count)} traces of ${formatDuration(row.min_ms)} to ${formatDuration(row.max_ms)}, ${formatCount(row.failed_steps[index])} failed, at ${formatTimeOfDay(view.from + index * view.step)}`,
      style: { 'grid-area': `${rowIndex + 1} / ${index + 1}`, opacity: 0.2 + (0.8 * Math.log1p(count)) / Math.log1p(maxCount), '--failed': `${(100 * row.failed_steps[index]) / count}%` },
    })));
    const labelInterval = Math.ceil(this.#rows.length / MAX_DURATION_LABEL_COUNT);
    const labels = this.#rows.map(({ min_ms: minMS }, index) => createElement('span', {}, (this.#rows.length - 1 - index) % labelInterval === 0 && createElement('a.select', {
      href: view.getPageURL({ min_ms: String(minMS) }), title: `Compare the traces of at least ${formatDuration(minMS)}`,
    }, formatDuration(minMS))));
    const focusedIndex = [...this.element.querySelectorAll('a')].findIndex((link) => link === document.activeElement);
    this.element.replaceChildren(
      createElement('div.duration-labels', {}, labels),
      createElement('div.cells', { style: { 'grid-template': `repeat(${this.#rows.length}, 1fr) / repeat(${stepCount}, 1fr)` } }, cells, createElement('div.region')),
      createTimeAxis(view, stepCount));
    this.element.querySelectorAll('a')[focusedIndex]?.focus({ preventScroll: true });
    this.#showRegion(this.#getSelectedRegion());
  }
}
