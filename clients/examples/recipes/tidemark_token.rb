# frozen_string_literal: true

require 'active_support/core_ext/numeric/time'

# Carries each visitor's token in a cookie. Require it in config/application.rb, after Rails.
# A controller may include it instead, but then other middleware and error pages go without.
module TidemarkToken
  extend ActiveSupport::Concern

  # Each token has a cookie of its own, so that a slower response cannot replace a newer one.
  PREFIX = 'tidemark_token'

  # After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm.
  LIFETIME = 10.seconds

  # A response's headers have a limit, and the other cookies soon expire.
  MAX_DELETED = 16

  # A position on a server that no cache knows, which asks for all that has been saved until now.
  FRESH = '0/0@0.000000'

  included { use Middleware }

  # Reads the cookies before a request, and replaces them after it.
  class Middleware
    #: (_RackApp) -> void
    def initialize(app)
      @app = app
    end

    #: (Hash[String, untyped]) -> [Integer, Hash[String, untyped], untyped]
    def call(env)
      # A request that an action makes of the application is its visitor's too.
      return @app.call(env) if env.key?(PREFIX) || Carrier.current&.carrying

      given = Rack::Request.new(env).cookies.select { |name, _| name.start_with?(PREFIX) }
      first = given.values.map { |value| verifier.verified(value.to_s.scrub).to_i }.max.to_i
      # A request that may write what it reads must not read what has been replaced.
      carrier = env[PREFIX] = Carrier.new(first, fresh: env['REQUEST_METHOD'] != 'GET')
      status, headers, body = carrier.carry { @app.call(env) }
      replace_cookies(given.keys, carrier.token, headers) if carrier.token > first
      # A streamed body is read after the action has returned.
      [status, headers, Rack::BodyProxy.new(body) { carrier.finish }]
    ensure
      carrier&.finish unless status
    end

    private

    #: (Array[String], Integer, Hash[String, untyped]) -> void
    def replace_cookies(given, token, headers)
      name = "#{PREFIX}_#{token}"
      value = verifier.generate(token.to_s, expires_in: LIFETIME)
      Rack::Utils.set_cookie_header!(
        headers, name, { value: value, path: '/', max_age: LIFETIME.to_i, httponly: true, same_site: :lax }
      )
      (given - [name]).first(MAX_DELETED).each do |old|
        Rack::Utils.set_cookie_header!(headers, old, { value: '', path: '/', max_age: 0 })
      end
    end

    #: () -> ActiveSupport::MessageVerifier
    def verifier = Rails.application.message_verifier(PREFIX)
  end

  # Hands one request's token to each connection that it uses, and notes what they see.
  class Carrier
    attr_reader :token #: Integer
    attr_reader :carrying #: bool?

    # ActionController::Live copies the first kind of variable to its own thread. The fiber of a streamed layout sees
    # only the second, which is the request's own unless a scheduler has many share the thread.
    #: () -> Carrier?
    def self.current
      Thread.current[:tidemark_token] || (Thread.current.thread_variable_get(:tidemark_token) unless Fiber.scheduler)
    end

    #: (Carrier?) -> void
    def self.current=(carrier)
      Thread.current[:tidemark_token] = carrier
      Thread.current.thread_variable_set(:tidemark_token, carrier)
    end

    #: (Integer, ?fresh: bool) -> void
    def initialize(token, fresh: false)
      @token = token
      @fresh = fresh
      @lock = Mutex.new
      @handed = {}.compare_by_identity
      @logins = {}.compare_by_identity
    end

    #: [T] () { () -> T } -> T
    def carry
      Carrier.current = self
      @carrying = true
      held&.then { |adapter| check_out(adapter) }
      yield
    ensure
      @carrying = false
      held&.then { |adapter| check_in(adapter) }
    end

    #: () -> void
    def finish
      Carrier.current = nil if Carrier.current.equal?(self)
    end

    # Another visitor may have had it since, and a statement may go round Active Record, as COPY does.
    #: (ActiveRecord::ConnectionAdapters::AbstractAdapter) -> void
    def check_out(adapter)
      return unless Statements.ours?(adapter)

      Statements.with_driver(adapter) { |driver| @logins.delete(driver) }
      # This connects, if Active Record has put that off.
      adapter.execute('SHOW tidemark.token')
      Statements.with_driver(adapter) { |driver| hand_over(driver) }
    rescue ActiveRecord::ActiveRecordError, PG::Error
      # The request's own statement will report this.
    end

    #: (ActiveRecord::ConnectionAdapters::AbstractAdapter) -> void
    def check_in(adapter) = Statements.with_driver(adapter) { |driver| note_token(driver) }

    #: (PG::Connection) -> void
    def hand_over(driver)
      return if @logins[driver] == driver.backend_pid

      driver.exec_params('SELECT tidemark.use_token($1)', [token.to_s])
      driver.exec_params("SELECT set_config('tidemark.token', $1, false)", [FRESH]) if @fresh
      @handed[driver] = driver.parameter_status('tidemark.token').to_i
      @logins[driver] = driver.backend_pid
    rescue PG::Error
      # The application's own statement will report a lost connection, or end a failed transaction.
      raise unless driver.status == PG::CONNECTION_BAD || driver.transaction_status == PG::PQTRANS_INERROR
    end

    # Asking with a statement could fail, and so turn a saved write into an error.
    #: (PG::Connection) -> void
    def note_token(driver)
      seen = driver.parameter_status('tidemark.token').to_i
      @lock.synchronize { @token = [token, seen].max }
      # What a connection has seen since it was asked to be fresh is fresh enough for the others.
      @fresh = false if seen > @handed.fetch(driver, seen)
    end

    private

    # It takes none itself, since the action may need the pool's last one in another thread.
    #: () -> ActiveRecord::ConnectionAdapters::AbstractAdapter?
    def held
      ActiveRecord::Base.connection_pool.active_connection?
    rescue ActiveRecord::ConnectionNotEstablished
      nil
    end
  end

  # Hears of each of Active Record's statements before and after it runs, and of each loan of a connection.
  module Statements
    #: (String, String, Hash[Symbol, untyped]) -> void
    def self.start(_name, _id, event) = with_driver(event[:connection]) { |driver| Carrier.current.hand_over(driver) }

    #: (String, String, Hash[Symbol, untyped]) -> void
    def self.finish(_name, _id, event) = with_driver(event[:connection]) { |driver| Carrier.current.note_token(driver) }

    #: (ActiveRecord::ConnectionAdapters::AbstractAdapter?) -> bool
    def self.ours?(adapter) = adapter&.pool.equal?(ActiveRecord::Base.connection_pool)

    #: (ActiveRecord::ConnectionAdapters::AbstractAdapter?) { (PG::Connection) -> void } -> void
    def self.with_driver(adapter)
      return unless Carrier.current && ours?(adapter)

      # The method raw_connection would begin the transactions that Active Record has put off.
      driver = adapter.instance_variable_get(:@raw_connection) || adapter.instance_variable_get(:@connection)
      yield driver if driver && !driver.finished?
    end

    ActiveSupport::Notifications.subscribe('sql.active_record', self)
    ActiveSupport.on_load(:active_record) do
      adapters = ActiveRecord::ConnectionAdapters::AbstractAdapter
      adapters.set_callback(:checkout, :after) { |adapter| Carrier.current&.check_out(adapter) }
      adapters.set_callback(:checkin, :before) { |adapter| Carrier.current&.check_in(adapter) }
    end
  end

  # Takes a request's carrier to the thread that runs its load_async, which Rails has from version 7 on.
  module AsyncQuery
    #: (untyped) -> void
    def schedule!(session)
      @tidemark_carrier = Carrier.current
      super
    end

    #: () -> void
    def execute_or_skip
      # When the executor is full, this runs on the request's own thread.
      own = Carrier.current
      Carrier.current = @tidemark_carrier
      super
    ensure
      Carrier.current = own
    end

    ActiveSupport.on_load(:active_record) do
      ActiveRecord::FutureResult.prepend(AsyncQuery) if defined?(ActiveRecord::FutureResult)
    end
  end

  # Puts the middleware outside those that make error pages, or that use the database themselves.
  class Railtie < Rails::Railtie
    initializer('tidemark_token') { |app| app.middleware.insert_before ActionDispatch::ShowExceptions, Middleware }
  end
end
