# frozen_string_literal: true

# Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT.
require 'logger'
require 'active_record/railtie'
require 'action_controller/railtie'
require 'rack/test'
require_relative 'tidemark_token'

ENV['DATABASE_URL'] = "postgresql:///#{ENV.fetch('PGDATABASE')}"

class Shop < Rails::Application
  config.eager_load = false
  config.secret_key_base = 'test'
  config.logger = Logger.new($stderr, level: :error)
  config.log_level = :error
  config.hosts.clear
end

ENV['RAILS_ENV'] = Rails.env = 'production'
Shop.initialize!
Shop.routes.draw { match '/', to: 'items#item', via: :all }

class Item < ActiveRecord::Base
  self.table_name = 'item'
end

class ItemsController < ActionController::Base
  include TidemarkToken

  #: () -> void
  def item
    Item.where(id: 1).update_all(name: params[:name]) if request.post?
    render plain: Item.find(1).name
  end
end

sites = { writing: ENV.fetch('PGPORT'), far: ENV.fetch('FAR_PORT') }
ActiveRecord::Base.connects_to(
  database: sites.transform_values { |port| { adapter: 'postgresql', database: ENV['PGDATABASE'], port: port } }
)
visitor = Rack::Test::Session.new(Rack::MockSession.new(Shop))
5.times do |n|
  visitor.post('/', name: "rails #{n}")
  seen = ActiveRecord::Base.connected_to(role: :far) { visitor.get('/').body }
  raise "saw #{seen}" unless seen == "rails #{n}"
end
puts 'passed'
