package httpapi_test

import (
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestTheDashboardIsEasyToHandle(t *testing.T) {
	d := openDashboard(t, "node=replica-77")
	d.page.MustElement(".close")

	keepsFocus := d.page.MustEval(`async () => {
		const base = document.querySelector("script[type=module]").src;
		const [{ show }, { blame }] = await Promise.all(["dom.js", "lag.js"].map((name) => import(new URL(name, base))));
		const line = document.body.appendChild(document.createElement("p"));
		const draw = () => show(line, ...blame({ worst_ns: 1e9, node: "replica-1", cause: "replica-1" }));
		draw();
		line.querySelectorAll("a")[1].focus();
		draw();
		return document.activeElement === line.querySelectorAll("a")[1];
	}`).Bool()
	knownbug.Open(t, "dashboard-misleads", "the focus goes back", func(t require.TestingT) {
		require.True(t, keepsFocus, "the focus goes back")
	})

	typed := d.page.MustEval(`() => new Promise((resolve) => {
		const field = document.getElementById("branch");
		field.value = "release";
		addEventListener("hashchange", () => resolve(field.value), { once: true });
		location.hash = "node=replica-3";
	})`).Str()
	knownbug.Open(t, "dashboard-misleads", "the text is erased", func(t require.TestingT) {
		require.Equal(t, "release", typed, "the text is erased")
	})

	d.page.MustElement(".close").MustFocus().MustType(input.Escape)
	address := d.page.MustEval(`() => location.hash`).Str()
	knownbug.Open(t, "dashboard-misleads", "the details stay open", func(t require.TestingT) {
		require.NotContains(t, address, "node=", "the details stay open")
	})
}
