package member

import (
	"context"
	"log/slog"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger routes etcd's log to ours. etcd warns of every failed message to
// a member that is down, and logs errors for changes of membership that are
// simply tried again, so all that is demoted, and sampled too.
func newEtcdLogger(cfg Config) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(slogCore{cfg.Log.With("from", "etcd")}, 10*time.Second, 3, 0),
		zap.WithFatalHook(lastResort{cfg, zapcore.WriteThenFatal}), zap.WithPanicHook(lastResort{cfg, zapcore.WriteThenPanic}))
}

type slogCore struct{ log *slog.Logger }

func (c slogCore) Enabled(level zapcore.Level) bool { return level >= zapcore.WarnLevel }

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.log.With(attributes(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.log.Enabled(context.Background(), slogLevel(entry)) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.log.Log(context.Background(), slogLevel(entry), entry.Message, attributes(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }

func slogLevel(entry zapcore.Entry) slog.Level {
	switch {
	case entry.Level > zapcore.ErrorLevel: // the process is about to end
		return slog.LevelError
	case entry.Message == "slow fdatasync":
		return slog.LevelWarn
	case entry.Level == zapcore.ErrorLevel:
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

func attributes(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	var pairs []any
	for _, key := range sortedNames(encoder.Fields) {
		pairs = append(pairs, key, encoder.Fields[key])
	}
	return pairs
}
