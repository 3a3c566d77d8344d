// Package browser drives headless Chromium in tests of the web UI.
package browser

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

const (
	lifetime       = 10 * time.Minute
	desktopWidth   = 1360
	phoneWidth     = 390
	viewportHeight = 800
)

// Tab is the only tab of a browser that runs until its test ends.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// Start fails the test on any exception or policy violation in a page. The browser can resolve no host name.
func Start(t *testing.T) Tab {
	path := testutil.RequireProgram(t, cmp.Or(os.Getenv("RETRACE_TEST_BROWSER"), "chromium"), "install chromium, or set RETRACE_TEST_BROWSER to a Chrome executable")
	ctx, cancelTimeout := context.WithTimeout(context.Background(), lifetime)
	ctx, stopAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	var reader sync.WaitGroup
	t.Cleanup(func() {
		stopBrowser()
		stopAllocator()
		cancelTimeout()
		reader.Wait()
	})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(desktopWidth, viewportHeight)))
	messages := chromedp.Console(ctx)
	reader.Go(func() {
		for message, err := range messages {
			if err == nil && (message.Exception != nil || message.Source == "security") {
				t.Errorf("browser console: %s", message.Text)
			}
		}
	})
	return Tab{t, ctx}
}

func (tab Tab) runAction(action chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	require.NoError(tab.t, chromedp.Do(tab.ctx, action))
}

// OpenURL navigates and waits for the load event.
func (tab Tab) OpenURL(url string) {
	tab.t.Helper()
	tab.runAction(chromedp.Navigate(url))
}

// MarkPage lets GoBackToMarkedPage recognize the current document.
func (tab Tab) MarkPage() {
	tab.t.Helper()
	tab.WaitUntil("addEventListener('pageshow', (event) => event.persisted && sessionStorage.setItem('restored', location.href)), true")
}

// GoBackToMarkedPage requires that the back/forward cache restores the page, whatever the page then does.
func (tab Tab) GoBackToMarkedPage() {
	tab.t.Helper()
	tab.WaitUntil("sessionStorage.removeItem('restored'), setTimeout(() => history.back()), true")
	tab.WaitUntil("sessionStorage.getItem('restored') === location.href")
}

// SendKeys focuses an element and types keys.
func (tab Tab) SendKeys(selector, keys string) {
	tab.t.Helper()
	tab.WaitUntil(fmt.Sprintf("document.querySelector(%q).focus(), true", selector))
	tab.runAction(chromedp.KeyEvent(keys))
}

// SetValue sets the value of a control as the user would.
func (tab Tab) SetValue(selector, value string) {
	tab.t.Helper()
	tab.WaitUntil(fmt.Sprintf("Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event('input', {bubbles: true}))", selector, value))
}

// ClickElement waits for an element and clicks it.
func (tab Tab) ClickElement(selector string) {
	tab.t.Helper()
	tab.WaitUntil(fmt.Sprintf("document.querySelector(%q).click(), true", selector))
}

// MovePointer moves the mouse to the centre of an element's first line.
func (tab Tab) MovePointer(selector string) {
	tab.t.Helper()
	tab.sendMouseEvent(input.DispatchMouseEventTypeMouseMoved, selector)
}

// DragPointer presses the left button on the centre of one element, and releases it on that of another.
func (tab Tab) DragPointer(startSelector, endSelector string) {
	tab.t.Helper()
	tab.sendMouseEvent(input.DispatchMouseEventTypeMousePressed, startSelector, chromedp.ButtonLeft, chromedp.ClickCount(1))
	tab.sendMouseEvent(input.DispatchMouseEventTypeMouseMoved, endSelector, chromedp.ButtonLeft)
	tab.sendMouseEvent(input.DispatchMouseEventTypeMouseReleased, endSelector, chromedp.ButtonLeft, chromedp.ClickCount(1))
}

func (tab Tab) sendMouseEvent(kind input.DispatchMouseEventType, selector string, options ...chromedp.MouseOption) {
	tab.t.Helper()
	tab.WaitUntil(fmt.Sprintf("document.querySelector(%q).scrollIntoView({block: 'nearest'}), true", selector))
	centre, err := chromedp.Run(tab.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf(
		"(({x, y, width, height}) => [x + width / 2, y + height / 2])(document.querySelector(%q).getClientRects()[0])", selector)))
	require.NoError(tab.t, err)
	tab.runAction(chromedp.MouseEvent(kind, centre[0], centre[1], options...))
}

// WaitForText waits until an element that matches selector contains expected.
func (tab Tab) WaitForText(selector, expected string) {
	tab.t.Helper()
	tab.WaitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some((element) => element.textContent.includes(%q))", selector, expected))
}

// WaitUntil evaluates a JavaScript expression until it is true. It tolerates exceptions and a navigation.
func (tab Tab) WaitUntil(condition string) {
	tab.t.Helper()
	testutil.WaitForSuccess(tab.t, func() error {
		if isTrue, _ := chromedp.Run(tab.ctx, chromedp.Evaluate[bool](condition)); isTrue {
			return nil
		}
		text, _ := chromedp.Run(tab.ctx, chromedp.Evaluate[string]("location + '\\n' + document.body.innerText.slice(0, 3000)"))
		return fmt.Errorf("expected that %s; the page is %s", condition, text)
	})
}

// SetTimeZone takes a name such as Asia/Tokyo.
func (tab Tab) SetTimeZone(name string) {
	tab.t.Helper()
	_, err := chromedp.Call(tab.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
	require.NoError(tab.t, err)
}

// CheckLayout requires that the page fits the widths of a phone and of a desktop. It leaves a screenshot of each for
// "go test -artifacts".
func (tab Tab) CheckLayout(name string) {
	tab.t.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		tab.runAction(chromedp.EmulateViewport(width, viewportHeight))
		tab.WaitUntil(fmt.Sprintf("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", width))
		image, err := chromedp.Run(tab.ctx, chromedp.FullScreenshot(100))
		require.NoError(tab.t, err)
		require.NoError(tab.t, os.WriteFile(filepath.Join(tab.t.ArtifactDir(), fmt.Sprintf("%s-%d.png", name, width)), image, 0o600))
	}
}
